# The proxy of `hearth host` lost an answer that came early

**Found by** a run of all tests, in which one sign-up was told that the server was not running, though it was.

**Cause.** A personal server answers some requests without reading their body, and then closes. If the body reached the proxy just after that, its write failed, and the HTTP library gave up the answer that was waiting to be read.

**Fix.** The proxy drops what a server no longer takes, and goes on reading. With each body sent up to 1 ms after its head, 61 of 4,800 requests got a 502 before, and none of 4,800 after.

**Test.** `an_answer_is_heard_though_its_server_would_not_take_the_request`.
