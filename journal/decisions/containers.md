# Starting from a secret and an empty volume

Subject: Operations

- **Decision:** a founder claims its first data in the archive before it copies it. The chart gives each member its own StatefulSet, which restarts only when its pod is deleted.
- **Status:** built. [The manual](../../deploy/README.md#what-has-been-tested) says which parts have never run.
- **Key figure:** six containers formed a cluster from read-only mounts. A node and a witness then lost their volumes, and were whole again within 16 s.
- **What lost:** an init container, a Helm hook, and one StatefulSet for all.

A founder deletes its first data when it moves it to its disk. Otherwise an emptied witness would come back under its old disk's ID with no marks, which is the one fault that witnesses cannot survive. A mounted secret cannot be deleted.

| option | verdict |
| --- | --- |
| An init container copies the data to an empty volume | The usual way, and exactly that fault. |
| A Helm hook copies it once | A reinstall runs the hook again, and so do tools that render charts themselves. |
| The operator removes it from the secret afterwards | Forgetting that is silent until a volume is lost. |
| A conditional write to every store of the archive | Chosen. Founding needs the archive anyway. |

The volume saves a random number before it claims, so a crash between two stores loses nothing. It deletes that number before the data is used. A witness's copy of its marks also counts as a claim, which covers a witness that began outside a container.
A node that began outside one has no claim. Given its first data again, it is a node on its oldest disk, which the witnesses notice.

One StatefulSet would mount every member's keys in every pod, and would pace its restarts by `/readyz`, which does not show that a restart is safe. We left out the probe of liveness for the same reason.
