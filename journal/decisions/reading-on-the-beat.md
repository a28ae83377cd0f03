# Reading clients once a beat

- **Decision:** A follower on the beat reads its clients' streams and checks their signatures in one batch, just before it writes to its leader.
- **Status:** In use.
- **Key figure:** On nine local nodes at 50,000 a second, the API's threads woke 2,300 times a second where they had woken 7,100 times, and the signature threads 1,300 against 3,500.
- **What lost:** On paper: doing this work on the lane's thread, sleeping in the runtime's hook for parking, and muting sockets with `SO_RCVLOWAT`.
