"""A relay on a machine of one core has its certificate on a disk that hangs. It does not notice, since it "has no disk", until the renewal's SIGHUP.
From then on it answers nobody, for as long as the disk hangs. With more cores it goes on. It needs a C compiler and openssl.

Promise: Y1, Y16 (it answers `/ready`), C62.
Cause: crates/hearth-server/src/api/certificate.rs, `keep_renewing`, reads the files on a thread of the runtime that serves clients, and not by `spawn_blocking`. Nodes use the same code.

CONTROL=1 sends no SIGHUP.
"""
import ssl
from rig import *

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Opening a .pem file waits for as long as the file $HUNG exists. */
int open64(const char *path, int flags, ...) {
    while (strstr(path, ".pem") && !access(getenv("HUNG"), F_OK)) usleep(100000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
}
"""


def answers():
    with contextlib.suppress(OSError):
        link = http.client.HTTPSConnection(relay.address, timeout=3, context=ssl._create_unverified_context())
        link.request("GET", "/ready")
        return link.getresponse().status == 200
    return False


with Rig(shards=1) as rig:
    rig.init()
    shim, hung, key, certificate = (rig.dir / it for it in ("disk.so", "hung", "key.pem", "certificate.pem"))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {key} -out {certificate} -subj /CN=x -days 2", shell=True, capture_output=True, check=True)
    relay = rig.relay()
    relay.kill()
    relay.p = subprocess.Popen(["taskset", "-c", str(min(os.sched_getaffinity(0))), HEARTH, *relay.command, f"--tls-certificate={certificate}", f"--tls-key={key}"],
                               env=os.environ | dict(LD_PRELOAD=str(shim), HUNG=str(hung)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(answers, 30, "the relay is ready")
    hung.touch()
    os.environ.get("CONTROL") or relay.p.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    count = sum(answers() for _ in range(5))
    finding(count == 5, f"the relay answered {count} of 5 requests while the disk of its certificate hung")
