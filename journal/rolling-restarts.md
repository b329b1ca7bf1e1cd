# Rolling restarts

## Questions for real machines

The simulator has no CPU time, and a shared host cannot show a gap of 100 ms. So 100 one-core servers under the base load must answer these:

1. How long does one wave take, and what does it wait for? That times the wave count gives the time for 1,000 machines.
2. Does a rolling restart fail an attempt, or pause clearing for more than 100 ms, on the inline and on the wide layout?
3. Does the catch-up of a sixth of the machines make the controller move roles?
