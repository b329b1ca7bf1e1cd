//! The message budget: no machine's traffic may grow with the size of the cluster.
