# AA6: a node with a virtualized uptime paused deletion when it restarted

- **Found by** the tester of [N9's fix](N9-clock-step-during-outage.md).
- **Symptom:** `deletion_paused` reported a step of cluster time, although no clock had changed.
- **Cause:** A container can have a new `/proc/uptime` under the same boot ID.
- **Fix:** The uptime comes from `CLOCK_BOOTTIME`, and the boot ID includes the offsets of the time namespace.
- **Cost:** Such a restart counts as a reboot.
- **Test:** `TestTimeNamespaceWithAnotherUptimeHasAnotherBootID`.
