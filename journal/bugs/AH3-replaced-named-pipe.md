# AH3: a replaced named pipe was never reopened

- **Found by** the clients tester.
- **Symptom:** After an encoder had restarted with `rm` and `mkfifo`, the camera had no video and no source error, even after a reload.
- **Cause:** The agent holds a write end of its own, so its read of the deleted pipe never ended.
- **Fix:** The input ends once its pipe is silent and another pipe has the path. A path that is missing or is a file ends nothing, since the encoder may still hold the old pipe.
- **Still open:** a pipe that is missing when the source starts gives a source error, and needs a reload. No fix was tried.
- **Cost:** Two `stat` calls every 500 ms while a pipe is silent.
- **Test:** `TestNamedPipeIsReopenedAfterItsReplacement`, which hangs without the fix
