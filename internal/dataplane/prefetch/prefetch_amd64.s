#include "textflag.h"

#define LINE 64

// func prefetch(from, size uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), SI
	MOVQ size+8(FP), DI
	ADDQ SI, DI
	ANDQ $-LINE, SI

next:
	PREFETCHT0 (SI)
	ADDQ       $LINE, SI
	CMPQ       SI, DI
	JB         next
	RET
