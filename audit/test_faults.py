"""A run of a deck must inject all of it."""
import collections
import types
import unittest
import unittest.mock

import ceph
import decks


class Listing(decks.AllFaults):
    """Notes each fault in place of injecting it."""

    def __init__(self, seed):
        super().__init__(types.SimpleNamespace(machines=list("abcde"), await_ready=lambda: None), None, seed)
        self.kinds = []

    def _inject(self, kind, machine, delay_seconds=0):
        self.kinds.append(kind)
        self.count += 1

    def restore(self, when):
        pass


class DecksTest(unittest.TestCase):
    @unittest.mock.patch("time.sleep")
    def test_overlaid_faults_take_the_place_of_none_of_the_deck(self, _):
        for seed, deck in enumerate([*decks.DECKS.values(), *ceph.DECKS.values()]):
            (listing := Listing(seed)).run(deck, None, overlay=True)
            self.assertEqual(collections.Counter(deck) - collections.Counter(listing.kinds), {})
