"""What a stored file holds, by its bytes: one tar, perhaps compressed, or a pack of tars or of reports, one after another."""
import hashlib
import re
import subprocess
import tarfile
from collections.abc import Iterator
from pathlib import Path

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
BLOCK = 512
PACK_PREFIX = "pack-"

_RUN_NAME = re.compile(rb"(?:run|doomed)-\d+-\d+")
_ZEROS = re.compile(rb"\0*")


def _unpacked(content: bytes) -> bytes:
    """Nothing, if it is damaged."""
    if not content.startswith(ZSTD_MAGIC):
        return content
    zstd = subprocess.run(["zstd", "-d"], input=content, capture_output=True)
    return b"" if zstd.returncode else zstd.stdout


def _members(content: bytes, at: int = 0) -> Iterator[tuple[str, slice]]:
    """Up to the tar's end, or a damaged header."""
    while True:
        try:
            header = tarfile.TarInfo.frombuf(content[at : at + BLOCK], "utf-8", "replace")
        except tarfile.HeaderError:
            return
        yield header.name.rpartition("/")[2], slice(at + BLOCK, at + BLOCK + header.size)
        at += BLOCK + header.size + -header.size % BLOCK


def may_hold_tars(path: Path) -> bool:
    with open(path, "rb") as file:
        head = file.read(BLOCK)
    return head.startswith(ZSTD_MAGIC) or any(_members(head))


def tars_in(content: bytes) -> Iterator[bytes]:
    """Each with all the blocks of zeros that follow it. A pack may end with an index."""
    content, at = _unpacked(content), 0
    while (members := list(_members(content, at))) and (zeros := _ZEROS.match(content, members[-1][1].stop)):
        start, at = at, zeros.end() - zeros.end() % BLOCK
        yield content[start:at]


def logs_in(tar: bytes) -> dict[str, bytes]:
    """With the manifest, by their names."""
    return {name: tar[place] for name, place in _members(tar) if ".jsonl" in name or name == "manifest.json"}


def digest_of_logs(logs: dict[str, bytes]) -> str:
    """Stands for a run whose tar a node has made, and so may have any order and headers."""
    return hashlib.sha256(b"".join(name.encode() + hashlib.sha256(log).digest() for name, log in sorted(logs.items()))).hexdigest()


def digests_in(content: bytes) -> frozenset[str]:
    """For each tar, its SHA-256 and the digest of its logs."""
    return frozenset(digest for tar in tars_in(content) for digest in (hashlib.sha256(tar).hexdigest(), digest_of_logs(logs_in(tar))))


def runs_in(path: Path) -> set[str]:
    """Among other words, the clients' runs whose logs or reports a file has. The faults aim by this, but no census relies on it."""
    try:
        packed = _RUN_NAME.findall(path.read_bytes()) if path.parent.name.startswith(PACK_PREFIX) else []
    except FileNotFoundError:
        packed = []
    return {*path.parts, *(name.decode() for name in packed)}
