mod encodings;
mod rebase;
