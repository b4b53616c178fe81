# An export for a recipient with only a browser

Recipients had to read JSON and run a Linux program.

**Signing the report.** A new manifest field would make the verifier of 8e56d09 call the report an added file, and a new manifest version
would make its `export` command fail. Recipients keep their verifiers, so the report is one of the first camera's files, and the version stays 1.

**Verifying.** A verifier inside the archive proves nothing, since whoever alters the archive can replace it. The page is therefore handed
over separately, with the fingerprint. WebCrypto hashes only whole buffers. Starting a new MP4 file after 1 GiB avoids a SHA-256 of our own.
Splitting at any keyframe dropped the leading picture of an open GOP (39 of 40 were exported). Waiting for an IDR picture
left files unbounded, since some cameras send none, and did not help a split at a clock step. The writer now buffers the next file's first
GOP, and ends the current file with the pictures that only it can decode.

**G.711.** ISO 14496 has no sample entry for it. A separate WAV file would not play with the picture, and the usual AAC and Opus encoders
need cgo. FLAC is lossless, and Chromium and Firefox play it beside the disabled original track. Its blocks are not compressed, so it adds
128 kbit/s for 8 kHz mono.

The printed report showed an older fault: file names were cut at 50 characters, so "… Unit 215 dashboard" became `…-Unit-21`.
