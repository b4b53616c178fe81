# A17: a sign-out left the token from before an extension valid

**Found by** the access tester.

**How it showed.** The first token still worked, and could be extended again.

**Cause.** An extension got a new session ID.

**Fix.** It keeps the ID, and the sign-out is stored until the last possible extension ends.

**Test.** `TestSingleSignOn/a_sign-out_ends_the_token_from_before_an_extension`.

**Cost.** None.
