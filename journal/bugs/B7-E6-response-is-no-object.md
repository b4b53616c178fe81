# Responses that were not the object counted as one

Found by the archive tester and the tester of public bug reports. A maintenance page with status 200 ended the generation. A
chunked response that ignored `Range` made intact footage `lost`. Without `Content-Length` or `Last-Modified`, the timeline read
`saved` while replay failed.

**Cause.** `Stat` took any body for the object, and returned -1 for an unknown size. The probe read only the empty marker.

**Fix.** A response that is not the requested range is a wrong setting, and the probe also asks for the newest object. Only a
manifest that decrypts ends a generation. Neither header is needed.

**Tests.** `TestResponseThatIgnoresTheRangeGivesNoSize`, `TestObjectsAreReadFromResponsesWithoutOptionalHeaders`,
`TestResponseThatIsNoManifestDoesNotEndTheGeneration`.

**Cost.** One more request for each probe.
