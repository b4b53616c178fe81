# A camera that had just been added was refused to a viewer

A stress run added 20 cameras and watched them at once from another node. One feed had no picture for the whole run, across a reconnect, although the camera was live for other viewers.

A subscription was authorized from the node's mirror alone, and a refusal is final for the client. The window had been a watch's latency. Since the nodes pace their polls under
sustained commits, it is up to 50 ms. HTTP routes already synchronized before a 404.

Synchronizing in the socket's reader was not possible, because it runs in the event loop. A refused subscription now waits while one synchronization for its connection runs outside the loop, and is
then authorized again. That is done for every refusal, so that its timing does not tell an unknown camera from a hidden one. RTSP does the same in its handler.

`TestNewCameraCanBeWatchedAtOnceOnEveryNode` failed at the 30th camera before the change.
