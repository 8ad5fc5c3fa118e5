mod arbitrary;
mod codec;
mod input;
