//! Checked reading and writing of QUIC's integers (RFC 9000 §16).

pub(crate) const VARINT_MAX: u64 = (1 << 62) - 1;

pub(crate) const fn varint_len(value: u64) -> usize {
    match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Takes fields off the front of a slice; `None` where it is too short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> Option<u8> {
        self.array().map(|[byte]| byte)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (head, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*head)
    }

    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    pub fn varint(&mut self) -> Option<u64> {
        Some(match *self.0.first()? >> 6 {
            0 => self.byte()?.into(),
            1 => u64::from(u16::from_be_bytes(self.array()?) & 0x3fff),
            2 => u64::from(u32::from_be_bytes(self.array()?) & 0x3fff_ffff),
            _ => u64::from_be_bytes(self.array()?) & VARINT_MAX,
        })
    }

    /// Bytes preceded by their length as a varint.
    pub fn prefixed(&mut self) -> Option<&'a [u8]> {
        let len = self.varint()?.try_into().ok()?;
        self.bytes(len)
    }

    /// Bytes preceded by their length as one byte.
    pub fn byte_prefixed(&mut self) -> Option<&'a [u8]> {
        let len = self.byte()?.into();
        self.bytes(len)
    }
}

/// Appends fields to a slice. Callers check `room` first.
pub(crate) struct Writer<'a> {
    buffer: &'a mut [u8],
    len: usize,
}

impl<'a> Writer<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn room(&self) -> usize {
        self.buffer.len() - self.len
    }

    /// Lets `write` use all of the room but `spare` bytes.
    pub fn leaving(&mut self, spare: usize, write: impl FnOnce(&mut Writer<'_>)) {
        let (len, end) = (self.len, self.len + self.room().saturating_sub(spare));
        let mut narrower = Writer {
            buffer: &mut self.buffer[..end],
            len,
        };
        write(&mut narrower);
        self.len = narrower.len;
    }

    pub fn advance(&mut self, len: usize) -> &mut [u8] {
        self.len += len;
        &mut self.buffer[self.len - len..self.len]
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.advance(bytes.len()).copy_from_slice(bytes);
    }

    pub fn byte(&mut self, byte: u8) {
        self.bytes(&[byte]);
    }

    pub fn byte_prefixed(&mut self, bytes: &[u8]) {
        self.byte(bytes.len() as u8);
        self.bytes(bytes);
    }

    pub fn prefixed(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.bytes(bytes);
    }

    pub fn varint(&mut self, value: u64) {
        match varint_len(value) {
            1 => self.byte(value as u8),
            2 => self.bytes(&(value as u16 | 0x4000).to_be_bytes()),
            4 => self.bytes(&(value as u32 | 0x8000_0000).to_be_bytes()),
            _ => self.bytes(&(value | 0xc0 << 56).to_be_bytes()),
        }
    }

    /// Writes all of `values` as varints, or nothing if they do not fit.
    pub fn try_varints(&mut self, values: &[u64]) -> bool {
        let fits = values.iter().map(|&value| varint_len(value)).sum::<usize>() <= self.room();
        if fits {
            values.iter().for_each(|&value| self.varint(value));
        }
        fits
    }
}
