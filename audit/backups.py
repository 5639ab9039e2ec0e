"""Edits the rows in a backup of the catalog and mends its checksums, as anybody who has the file could."""
import hashlib
import struct
import subprocess

FRAME_BYTES = 64 << 10
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def _crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


CRC_TABLE = [_crc_of_byte(byte) for byte in range(256)]


def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 0xFF] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def _unframed(file: bytes) -> bytes:
    content, at = b"", 0
    while length := struct.unpack_from(">I", file, at)[0]:
        content += file[at + 8 : at + 8 + length]
        at += 8 + length
    return content


def _framed(content: bytes) -> bytes:
    file = b""
    for frame in [*(content[at : at + FRAME_BYTES] for at in range(0, len(content), FRAME_BYTES)), b""]:
        file += struct.pack(">II", len(frame), _crc32c(struct.pack(">Q", len(file)) + frame)) + frame
    return file + hashlib.sha256(file).digest()


def _zstd(data: bytes, *flags: str) -> bytes:
    return subprocess.run(["zstd", "-qc", *flags], input=data, capture_output=True, check=True).stdout


def edited(backup: bytes, replacements: dict[bytes, bytes]) -> bytes:
    """Each text must occur in the rows, and be as long as what replaces it."""
    content = _unframed(backup)
    if _framed(content) != backup:
        raise ValueError("the backup's format has changed")
    start = content.index(ZSTD_MAGIC)
    rows = _zstd(content[start:], "-d")
    for old, new in replacements.items():
        if old not in rows or len(old) != len(new):
            raise ValueError(f"can't replace {old!r} in the backup")
        rows = rows.replace(old, new)
    return _framed(content[:start] + _zstd(rows))
