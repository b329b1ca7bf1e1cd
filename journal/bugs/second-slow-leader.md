# A second slow leader that was not replaced

In [a run on real machines](../faults-on-real-machines.md), a leader with a delay of 60 ms stayed, 16 s after its predecessor had handed over for the same fault.
The simulator reproduces that when leading takes 80% of a sequencer's CPU. The first successor is then suspected for its own load, so the handover counts as futile, and a
busy leader waits 16 s before the next one. An overloaded leader does not hand over at all. We have no logs to show which of the two rules applied on the real machines.

Both rules assume that a successor would have the same queue. But the credits drain a queue every 1.5 s, and a slow link never gives a short round trip. So they now apply only
while some round trip of the last 1.5 s was within 40 ms of that peer's quorum delay. The ordinary pause between futile handovers still quadruples, which bounds the cost of a
wrong decision.

`second_slow_leader_is_replaced_although_it_is_busy` shows the first rule. It now hands over after about 2 s.

A busy leader with 20 ms of extra delay still waited for the longer pause. Its test passed when the general margin for slow nodes replaced the 40 ms, and so did
two scenarios of an overload. We did not keep that change. A real drain may leave a longer queue than a simulated one, and a handover during an overload [multiplied the refusals](../slow-machines.md).

Of those 40 ms, 30 are the queue that scarce credits allow. A leader with spare credits has no standing queue, so its margin is now 10 ms, and an overload keeps the 40 ms. The test is
`second_leader_with_20_ms_of_extra_delay_is_replaced_although_it_is_busy`. A busy leader still waits for the longer pause if its delay is within the margin. This ran only in the simulator.
