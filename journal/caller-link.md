# The caller's link

## Binding to the first phone

Any gateway must admit the phone that came first and no other, so the binding is a compare-and-swap in the cluster.

| option | cost |
| --- | --- |
| The link's secret is the push secret, and the phone replaces it by a key rotation | A rotation and a row are two commits. A rotation that is slow can follow the end of the link, and reopen it. |
| The gateway checks a phone's token at each offer | A second kind of secret in the gateway, and a call to the cluster for each reconnection. |
| The push secret is a hash of the link's secret and a salt in the camera's row. A node gives it only to the bound phone. | One commit, and no change of key. To the gateway a caller is any push. Chosen. |

The cluster stores the salt and digests, so a backup gives no link and no push secret. The link is bound after the camera has opened. A messaging app's
browser that has no access to the camera thus leaves it usable.

## Ending

A revocation would strand the last second of the call and a dead gateway's spool. An end therefore marks the row, and then replaces the secret by none.
An index node completes the second step after a crash, and ends expired links. The first version did that with an ordinary rotation, which also ends a revocation that commits in between.

The timeline called all time after a camera's last report "not uploaded yet". For an ended call that stayed so for ever, and each export warned of pending footage. The first fix
went by the link's end. It was removed once gateways reported the end of any source, which also keeps the warning while a dead gateway may hold frames.

Ended calls are hidden, not deleted. Their rows name the footage, and decide its retention.

## Resuming

An ICE restart works only on the gateway that has the session. A new offer works on any, so it is the one mechanism for a change of network, a dead
gateway and a locked screen. Chromium's own connection state was not used to detect the loss; the page counts received bytes, since a gateway sends feedback several times a second.

| silence before a new offer | from a gateway's death to LIVE, one run each |
| --- | --- |
| 2.5 s, then a pause of 0.3 s | 3.6 s |
| 2 s, and no pause before the first attempt | 3.1 s |

A shorter timeout was not tried. Each reconnection restarts the sender's bitrate estimate, and a cellular link that stalls for a second needs none.

## What use showed

- A gateway accepted a secret from its list just after the end, and the phone waited 10 s for ICE before it asked why. It now reads the link's state whenever its video stops.
- A caller who tapped the link twice had two tabs with one token. They replaced each other 29 times in 15 s. The older tab now stops.
- An export of a phone that was turned had both shapes in one MP4 file, which players stretch. A change of shape now starts a new file.
- With all nodes dead, the page said "Live". The gateway now confirms its own connection each second.
