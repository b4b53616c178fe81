# A8: a forced node removal could not be confirmed

- **Found by** the access tester.
- **Symptom:** with both holders of some footage dead, `node remove NAME --force --yes` failed with
  `query parameter "confirm_deletion" is not one of ["force"]`.
- **Cause:** the route table did not list a parameter that the handler reads, and unlisted parameters are refused.
- **Fix:** the route and the OpenAPI document list it. No cost.
- **Test:** `TestEveryRouteAcceptsTheQueryParametersThatItsHandlerReads` follows each handler through the package's source and
  compares the parameters that it reads with the route's. Without the fix it fails for this route and no other.
