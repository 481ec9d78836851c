"""On a slow disk `hearth pair CODE` fails with "timed out", and yet stores the member. After a restart the server signs as them, with no peer and none of
their records, and `flush` exits 0.

L21: pairing brings "all records, queued edits, verdicts and retractions. The two then sync". C48: `flush` exits 0 only once "each paired device has synced".
personal-server.md has a mover revoke the old device once `flush` exits 0 on the new one, which here loses every uncached text and queued edit.
Cause: `accept_pairing` (crates/hearth-home/src/peers/pairing.rs) runs its own disk writes under the 10 s limit of a greeting, and stores the member and the
peer in two transactions. The limit drops the future while the first is being synced. By reading, a crash between the two does the same on any disk.
Each sync of the new server takes 1.5 s here. It needs a C compiler. CONTROL=1 leaves the disk fast.
"""
from rig import *

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) { if (!access(getenv("SLOW"), F_OK)) usleep(1500000); return syscall(call, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
int fsync(int fd) { return slowly(SYS_fsync, fd); }
"""
with Rig(nodes=1, shards=1).init() as rig:
    old, slow = rig.home("old"), rig.dir / "slow"
    old.post(old.found(), text := mark(), uncached=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", rig.dir / "slow.so"], input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(rig.dir / "slow.so"), SLOW=str(slow))
    new = rig.home("new")
    del os.environ["LD_PRELOAD"]
    time.sleep(2)
    os.environ.get("CONTROL") or slow.touch()
    said = new.cli("pair", old.cli("pair")["code"]).get("message", "done")
    slow.unlink(missing_ok=True)
    time.sleep(5)
    new.kill(signal.SIGTERM)
    new.start()
    if old.me()["did"] not in str(new.api("list-residents")):
        finding(said != "done", "the pairing left no member")
    flush = subprocess.run([HEARTH, "--home", new.dir, "--wait=15", "flush"], capture_output=True).returncode
    has_it, peers = text in str(new.api("list-records")), len(new.api("list-peers")["peers"])
    finding(has_it or flush != 0, f"pair said '{said[-9:]}'; the server signs as the member, has {peers} peers and {'has' if has_it else 'lacks'} the record; flush exits {flush}")
