# A6: an administrator of one group managed other groups' single sign-on accounts

**Found by** the access tester.

**How it showed.** Once a refresh token had expired, the administrator of `patrol` could disable the administrator of all groups.

**Cause.** A withdrawn account is stored with no groups, and every grant includes no groups.

**Fix.** Managing a single sign-on account with no groups needs all groups.

**Rejected or failed.** Keeping the last groups: accounts that earlier releases withdrew have lost them.

**Test.** `TestSingleSignOn/a_withdrawn_account_is_outside_other_groups`.

**Cost.** The account's own group administrator cannot manage it until its next sign-in.
