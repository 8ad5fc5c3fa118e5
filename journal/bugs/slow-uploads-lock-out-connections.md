# Unfinished uploads locked out new connections

Found by a model testing slow clients.

## Symptom

About 470 slow HTTP uploads made a node of 1 GiB reset every new connection.

## Cause

Each upload's read buffer grew to 256 KiB, and together they filled the memory of connections.

## Fix

Once half of that memory is used, bodies are read in pieces that do not make the buffer grow. By calculation,
such a node then holds about 2,300 uploads. Beyond that it still refuses connections.

## Tests

The case `slow_uploads_lock_out_connections`.

## Cost

Those uploads take a system call for each 8 KiB. Unmeasured.
