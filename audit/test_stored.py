"""The census must find each sound tar in a pack, and no damaged one."""
import hashlib
import unittest

import stored
from corpus import member

FIRST = member("a.jsonl", b"{}\n") + bytes(1024)
SECOND = member("run/note.txt", b"run-1-2") + member("run/a.jsonl.gz", b"\x1f\x8b\0\0") + bytes(8192)


def whole(*tars):
    return {hashlib.sha256(tar).hexdigest() for tar in tars}


class StoredTest(unittest.TestCase):
    def test_a_pack_is_split_into_its_tars(self):
        self.assertEqual(list(stored.tars_in(FIRST + SECOND + FIRST + b"\0\0an index")), [FIRST, SECOND, FIRST])
        self.assertLess(whole(FIRST, SECOND) | {stored.digest_of_logs({"a.jsonl": b"{}\n"})}, stored.digests_in(FIRST + SECOND))

    def test_a_damaged_tar_does_not_count(self):
        for at in range(0, len(SECOND), 97):
            damaged = SECOND[:at] + bytes([SECOND[at] ^ 1]) + SECOND[at + 1 :]
            for content in FIRST + damaged, FIRST + SECOND[:at]:
                self.assertTrue(whole(SECOND).isdisjoint(stored.digests_in(content)), at)

    def test_a_report_has_no_tar(self):
        self.assertFalse(stored.digests_in(b'{"run":"run-1-2"}' * 100))
