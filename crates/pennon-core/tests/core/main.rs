mod encodings;
mod key_runs;
mod rebase;
