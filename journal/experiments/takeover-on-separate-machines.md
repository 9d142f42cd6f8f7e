# The takeover and the peak on 30 storage machines

**Question.** Does the takeover from a slow leader keep p99 on machines with real scheduling noise, without needless elections? How near are the median and the highest rate to the floor?
The takeover was tuned only in the simulator, and one host has neither that noise nor the machines' packet cost.
