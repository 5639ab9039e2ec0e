//! The CRC-32 of zlib, eight bytes at a time.

static TABLES: [[u32; 256]; 8] = tables();

const fn tables() -> [[u32; 256]; 8] {
    let mut tables = [[0; 256]; 8];
    let mut byte = 0;
    while byte < 256 {
        let mut state = byte as u32;
        let mut bit = 0;
        while bit < 64 {
            state = (state >> 1) ^ ((state & 1) * 0xEDB8_8320);
            tables[bit / 8][byte] = state;
            bit += 1;
        }
        byte += 1;
    }
    tables
}

/// Continues a checksum, which is 0 for no bytes.
pub fn crc32(checksum: u32, bytes: &[u8]) -> u32 {
    let mut state = !checksum;
    let mut words = bytes.chunks_exact(8);
    for word in &mut words {
        let word = u64::from_le_bytes(word.try_into().expect("eight bytes")) ^ u64::from(state);
        state = (0..8).fold(0, |sum, i| {
            sum ^ TABLES[7 - i][(word >> (8 * i)) as u8 as usize]
        });
    }
    for byte in words.remainder() {
        state = (state >> 8) ^ TABLES[0][usize::from(state as u8 ^ byte)];
    }
    !state
}
