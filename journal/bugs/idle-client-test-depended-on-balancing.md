# The test of an idle client depended on where the first leaders were elected

`WriteAfterTwoIdleMinutesOpensNoConnectionAndNoSegment` failed with one handshake after unrelated changes
had shifted the simulation's random sequence. My first guess was that the client's reading of the
leader's clock had aged; its margin is only 120 ms after two minutes. With seed 1, three nodes won the
five first elections, and balancing moved the file's leader in the second after the first write. A new
leader rightly needs a new connection. Of seeds 1 to 8, only that one failed. The test now turns
balancing off, with the same seed and limits; a copy of it then opens no connection with seeds 1 to 12.
