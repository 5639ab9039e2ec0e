# Executions whose hosts had new names were merged

## Who found it

An independent test of the clients and connectors.

## How it showed

With a port in each host's name, two executions became one run, and a deadlock of all hosts passed `--strict`.

## Cause

Among several files, only a host that counted from 1 again began an execution.

## Fix

Parts with the same names in all files are divided by those, with the doubt `divided-run`. Otherwise a file whose parts no chain of clocks joins is refused.

## Test

`ShiVizFilesTest.executionsStayApartThoughEachHasHostsOfItsOwn`, which failed first.

## Cost

Such files need `--delimiter ''` if they are one run.
