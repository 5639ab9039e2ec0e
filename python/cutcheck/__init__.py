"""Writes cutcheck's logs, checks them with the cutcheck program, and talks to a cluster."""

from .checking import CheckFailed, check
from .client import Client, ClusterError
from .process_log import ProcessLog
from .run_log import RunLog, seal

__all__ = ["CheckFailed", "Client", "ClusterError", "ProcessLog", "RunLog", "check", "seal"]
