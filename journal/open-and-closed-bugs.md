# A bug is open or closed, and rates get one test
