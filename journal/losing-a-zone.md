# Losing a zone of the largest fleet

## The question

With 2,000 backends of 8 workers and 80 balancers in three zones, does the control traffic stay calm when a zone is lost, and does every living session go on?
One machine cannot say. The heartbeats and their answers alone are 1.65 million packets a second, and 60 backends with 12 balancers already take 1.6 cores.

The runs were fixed beforehand: one of the code as it stands, one of the first mends, and three of the code that those two lead to. All are reported.
