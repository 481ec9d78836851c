# nginx held back a bot's stream

- **Found by:** a model trying Hearth as a new member would.
- **How it showed:** Behind the manual's block for nginx, a bot that followed a group got nothing, until nginx ended the stream after a minute.
- **Cause:** nginx keeps a reply until its buffer is full, and ends one that has been silent for 60 s.
- **Fix:** The stream has the header `X-Accel-Buffering: no`, and the manual's block raises `proxy_read_timeout`.
- **Test:** `nginx.test.js` reads the block from the manual, and runs a browser and a bot through a real nginx. It does not wait out the minute.
- **Cost:** The tests need nginx.
