# The main job on separate machines

## The questions

One machine of 32 cores and 80 GB of disk cannot answer these:

1. Do 16 cache nodes hold 3 billion rows, and serve them at Hubline's rates with every answer right? Where does the time go?
2. With 100 GB of full rows on 12 disks, what limits the rate, and what does the loss of a zone cost over a real network?
3. How far are `latest` and pinned fetches from a bare server on the same machines?

After the fixes that the first runs led to:

4. Do the 3 billion rows now serve Hubline's rates, and does a zone that returns keep its copies?
