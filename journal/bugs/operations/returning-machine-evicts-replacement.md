# A returning machine takes the vote from its replacement

**Found by** a model that tested the real system. Two processes with one node id caused 235 membership changes in 10 s. **It is open**, and no fix was built; these options come from reading the code.

| Option | Obstacle |
|---|---|
| Refuse a claim whose version is lower than the known one | A node that has moved, or has an empty directory, sends such a claim too |
| Refuse another address while the link to the known one works | A link adopts the connection that a lower id opens. A node that has moved would keep its previous address alive |
| Never admit a replaced incarnation again | The two still take the address from each other |
| Put the sender's address into `Hello`, and refuse another one while a connection with the known one answers | It looks right. All loops of a node must agree, and a refusal must not delay a node that has moved |

**Test.** `verification/open-bugs/operator/07-returning-machine-evicts-its-replacement`
