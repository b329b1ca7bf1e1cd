pub use folkring_topology::plan_restart_wave;
