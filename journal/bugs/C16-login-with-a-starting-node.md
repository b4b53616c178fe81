# C16: `login` failed while the first node answered 503

- **Found by** the clients tester.
- **Symptom:** `login` exited 1 and advised a restore, although another saved node was ready.
- **Cause:** A sign-in goes to one node, and none was selected.
- **Fix:** `SignIn` first selects a ready node. Sending it to several nodes would count one wrong password several times.
- **Test:** `TestSignInSkipsANodeThatIsStarting`.
- **Cost and limits:** One more request per sign-in.
