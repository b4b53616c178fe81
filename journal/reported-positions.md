# Finding a camera whose footage is still on it

## Problem

Positions are frames of the main series. A camera that uploads on demand defers them with its video, so "Who was here then?" could not find it for up to a day. That
search is how a dispatcher decides which footage to fetch. It also listed every such camera as `not_uploaded`.

## Options

| option | why not |
| --- | --- |
| Upload the position frames alone | Each is one sequence between deferred pictures, so each would be a span in every inventory, and a durable ack. |
| A series of their own | A sequence has two bits for its series, and all four are used. Each fix would cost a replication and an extent on two nodes, and more bytes than the idle rate allows. |
| A history on the index nodes | It grows with the fleet on three nodes, and needs its own retention and holds. |
| Keep the heartbeats' fixes on the owner and one other node | Chosen. It adds no byte to the modem. |

The fixes go into a second database with the keys of the position index, so the search is the same code. They stand in for a recording that exists on the camera, so they need no
repair: the search says `not_uploaded` for any time that no answering node covers.

They are deleted once the footage has two copies. If the camera is destroyed first, they are all that is left of its track, so only the retention function deletes them otherwise, and holds keep them.

## Cost

Writing a minute of 1,000 moving cameras takes 74 ms (`BenchmarkReportedMinute`), so 10,000 cameras in two copies take 2.5% of a core. The owner reads its statuses once a second, and the
shard has no new code.

## Wrong guess

The first deletion pass read all entries of each camera that had any obsolete minute. A camera without Wi-Fi uploads its oldest minute all the time, so that was a day of entries for each camera in each minute. A pass now
reads only the obsolete minutes.
