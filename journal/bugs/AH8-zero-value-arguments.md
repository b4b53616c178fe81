# AH8: three commands misread a false, empty or zero argument

- **Found by** a tester, by reading the commands.
- **Symptom:** `user update --no-groups=false` removed all groups. `camera rename X ""` and `camera move X ""` succeeded without a change.
  `event bookmark --time 1970-01-01` in UTC marked the present.
- **Cause:** The flag ignored its value. The API takes an empty name or group, and a zero time, for an omitted field.
- **Fix:** The flag parses its value, and the commands refuse the other arguments.
- **Test:** `TestCLIDistinguishesZeroValuesFromOmittedArguments`.
