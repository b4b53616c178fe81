# N18: withdrawn access continues where a node cannot learn of it

- **Found by** the record and access testers.
- **Symptom:** A cut-off node honors a disabled account. Single sign-on sessions continue while the provider refuses the client secret.
- **Cause:** The node has no source for the withdrawal: it is beyond the partition, or behind the secret.
- **Fix:** None. A cut-off node marks its answers, and the clients leave it for a node with a quorum. Sessions end at
  `api.session_lifetime`, and an administrator can disable the account.
- **Rejected:** A lease on accounts: a cut-off node sees the same as the survivor of a real failure, so every dispatcher would lose video
  with the quorum. Ending sessions on `invalid_client`: a sign-in needs the same secret, so an expired one would lock out all single sign-on
  users.
- **Test:** `TestKnownIssueIsolatedNodeRefusesADisabledAccount` fails.
- **Cost and limits:** Open.

**Second reader:** The argument holds for a cut-off node, given service without a quorum. For a refused client secret it holds only for
polling: OpenID Connect back-channel logout needs no client secret, and would end the sessions where the provider sends it.

**Attempt:** Refusing accounts on a node that has no peer and no quorum failed `TestLastNodeKeepsTheAuditLogAndSignsUsersIn`, and was not
kept. Nothing was built for the refused secret. Back-channel logout needs a new anonymous route and a registration at the provider. UserInfo needs
no secret, but works only until the last access token expires, and each of those would have to be stored.
