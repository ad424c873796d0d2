# Release 0.5 against 0.4 at 1,000 brokers

## Questions that one machine cannot answer

1. The [last run at this size](hosts-0.4.md) had stalls of 11 to 34 s, and no second build on its hosts. What did the slowest appends wait for, and how much of it is the code?
2. Do the changes that follow from those traces shorten the stalls on the same hosts?

The stall at a data center's return was three times as long with 1,000 brokers as with 270, and the 34 s did not show with 30. The smallest cluster is therefore the earlier one: 100 broker hosts of 4 cores, and 25 client hosts of 8.
