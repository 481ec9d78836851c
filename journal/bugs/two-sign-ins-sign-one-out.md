# Two tabs that signed one member in at once signed one of them out

- **Found by** a chance failure of `browser::sessions` in CI, in which an impostor's page saw `Bearer` with no token, `Bearer null` and `/farewell`. 0.3.0 has it.
- **Cause.** `keepToken` read the stored token, asked the server about both, and then stored its own without looking again. After a restart, an open tab stores its session through a frame at the same moment. That tab then saw another token, took it for a sign-out, and discarded its drafts. The three things that were seen are what a sign-out writes and sends: an empty token, a removed farewell, and the farewell itself. None is a token, since a tab never stores or fetches with a new run's token at its old origin.
- **Fix.** `keepToken` begins again if the stored token has changed while it waited.
- **Tests.** "two tabs that sign one member in at once are both signed in" holds one tab's request until the other is in. The impostor's page in `sessions.test.js` called every change of storage a bearer token, even an empty value. It now reports every value that is not empty.
- **Left.** Browsers share storage between processes with a short delay, in which the race remains. It costs a sign-in, and shows nobody a token.
