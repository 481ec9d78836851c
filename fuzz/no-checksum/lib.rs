//! A checksum that always holds, so that the fuzzer's damage reaches the decoders behind it.

pub fn hash(_: &[u8]) -> u32 {
    1
}

#[derive(Default)]
pub struct Hasher;

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial(_: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _: &[u8]) {}

    pub fn finalize(self) -> u32 {
        1
    }
}
