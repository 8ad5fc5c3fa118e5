mod arbitrary;
mod codec;
mod conversion;
mod hash;
mod input;
