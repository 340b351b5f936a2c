# Reading the device's queue without Go's scheduler
