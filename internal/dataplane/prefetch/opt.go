package prefetch

var Opt uint32

func On(i int) bool { return Opt>>i&1 != 0 }
