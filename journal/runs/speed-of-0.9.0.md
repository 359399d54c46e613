# The speed of 0.9.0

The runs in turns with 0.8.0 have yet to be made.
