# The tests could use up the machine's threads

- **Found by** a run of CI in which 61 tests failed at once.
- **How it showed:** no thread could be started. The limit was 32,768 for the whole machine, and a later run, beside some builds, came to 28,846.
- **Cause:** a node has three threads for each core, and so over a hundred on 32 cores. The tests run hundreds of nodes at once.
- **Fix:** a server's walkers now number as its runtime's workers do, so `TOKIO_WORKER_THREADS` bounds all three pools. `./test.sh` sets it to 8. Without it nothing changes.
- **Test:** `.ci/run` fails if one of its servers is still running at the end. The number of threads has no test.
- **Cost:** none was seen.
