# T12: a camera's move added a replay that did not happen

- **Found by** the clients tester.
- **Symptom:** 60 s after a player's last request, a move ended its view and recorded another in the new group.
- **Cause:** The fix of A21 renewed every open viewing, and a replay view stays open for 90 s without requests.
- **Fix:** A move only ends a replay view. The player's next request starts one in the new group.
- **Test:** `TestMoveOfACameraAddsNoViewingForAnIdlePlayer`.
- **Cost and limits:** The two events of an active player can be up to 10 s apart.
