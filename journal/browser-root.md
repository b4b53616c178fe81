# A root certificate for browsers

## Problem

The guide had browsers trust the cluster's authority, which can sign any name until 2127. Its key is on every node and in each backup.

## Options

| option | outcome |
| --- | --- |
| A second, constrained authority for HTTPS | Not built: existing CA files would need a cross-signed chain, and clusters a migration of their secrets. |
| Constraints in the authority itself | Not built: join tokens pin its fingerprint, and the nodes' domains are unknown at `cluster init`. |
| A second self-signed certificate with the same name and key, and with constraints | Chosen. It is computed on demand, and the same leaves verify under both roots. |

A verifier checks every name of a leaf against the constraints, not only the one dialed. The old leaf also held the node's short name,
which no domain covers, so a new node would have needed a new root. Nodes now choose one leaf per DNS name by SNI. A name type without a
permitted entry is unconstrained, so the loopback is always permitted in both types.

## Checks

Go's verifier accepts and refuses the expected names (`internal/cluster/pki`). curl, and Chromium with the root in its NSS database,
accept three real nodes. Firefox, Windows and macOS were not tried.
