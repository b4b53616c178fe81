# A19: unauthenticated headers exceeded the memory budget

- **Found by** the access tester.
- **Symptom:** 1,024 connections that sent 6,000 header fields each took the node to 600 MiB with `memory_mib: 512`.
- **Cause:** The budget charged the bytes received, and released them when the handler started. A parsed field of five bytes takes about
  100.
- **Fix:** On the API and control ports the first 36 KiB of each unauthenticated request are charged 24 times, until its handler returns.
- **Tests:** `TestControlPortChargesAnonymousHeadersByTheirParsedSize`, `TestChargeCoversAParsedHeaderOfManyFields`.
- **Cost and limits:** A TLS handshake is charged in the same way, so about a third as many connections can await authentication at once.
  The control port must admit all peers at once, so its budget rose from 8 to 24 MiB. With the plain charge it could take nearly 100.
