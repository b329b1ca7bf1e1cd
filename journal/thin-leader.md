# The thin leader

Steps B1 to B3 of [the design](wide-path-design.md#9-steps).
