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

// func prefetchMasked(from uintptr, mask uint64)
TEXT ·prefetchMasked(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), SI
	MOVQ mask+8(FP), DI

next:
	TZCNTQ     DI, AX
	SHLQ       $6, AX
	PREFETCHT0 (SI)(AX*1)
	LEAQ       -1(DI), AX
	ANDQ       AX, DI
	JNZ        next
	RET
