"""The decks: lists of faults that an audit shuffles and goes through.

New kinds go into a new deck, so that a seed of an older one injects the faults that it always has.
"""
from archive_faults import ArchiveFaults
from burst_faults import BurstFaults
from faults import KINDS as FIRST
from faults import ON_ONE_MACHINE
from load_faults import LoadFaults
from network_faults import NetworkFaults
from quorum_faults import QuorumFaults
from restart_faults import RestartFaults
from storage_faults import StorageFaults
from worker_faults import KINDS as OF_WORKERS
from worker_faults import WorkerFaults

SECOND = """broken_links broken_links loss_with_broken_links severed_links lossy_network flapping zookeeper_minority_down
restarts_with_one_down zookeeper_majority_frozen zone_outage more_zookeeper_servers unread_damage lost_reports flood flood overload""".split()
BOTH = FIRST + SECOND + ["flood_and_loss"] * 2
THIRD = "hung_disk warm_rolling_restart failing_question".split()
BURSTS = """burst_and_kill burst_and_pause burst_and_partition burst_and_power_loss burst_and_failing_fsync burst_and_machine_gone
burst_and_flipped_bits rewrite_and_power_loss rewrite_and_old_disk""".split()
ARCHIVE = """keeper_misses_snapshots blank_keepers_in_turn holder_with_old_disk holder_gone damaged_archive power_loss_at_a_snapshot
leader_killed_in_a_deletion rebuild_from_a_snapshot""".split()
DECKS = {"archive": ARCHIVE, "first": FIRST, "second": SECOND, "both": BOTH, "third": THIRD, "all": BOTH + THIRD, "bursts": BURSTS + ["unread_damage", "lost_reports"]}
DECKS["workers"] = OF_WORKERS + "kill_leader pause_leader partition_leader kill power_loss_of_all flipped_bits".split()
RECOVERY = "catalog_lost catalog_restored zookeeper_server_destroyed drained_nodes_destroyed damaged_uploads all_disks_full".split()

SHORT = "kill partition_leader power_loss_of_all old_disk flipped_bits".split()
SHORT_RECOVERY = "catalog_lost all_disks_full".split()


class AllFaults(NetworkFaults, QuorumFaults, StorageFaults, LoadFaults, RestartFaults, ArchiveFaults, BurstFaults, WorkerFaults):
    may_be_overlaid = ON_ONE_MACHINE + ["lossy_network", "flood"]
