# AI10: removing a camera's two nodes drops its modem minutes

- **Found by** the operator tester.
- **Symptom:** After both were drained and removed, `modem history` listed no minute of the last 24 h. The bytes stayed.
- **Open:** the cause and the test are those of [AG1](AG1-modem-minutes-after-replacement.md).
