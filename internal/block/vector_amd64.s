//go:build !purego

#include "textflag.h"

// The round constants of FIPS 180-4, in pairs.
DATA constants<>+0(SB)/8, $0x71374491428a2f98
DATA constants<>+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA constants<>+16(SB)/8, $0x59f111f13956c25b
DATA constants<>+24(SB)/8, $0xab1c5ed5923f82a4
DATA constants<>+32(SB)/8, $0x12835b01d807aa98
DATA constants<>+40(SB)/8, $0x550c7dc3243185be
DATA constants<>+48(SB)/8, $0x80deb1fe72be5d74
DATA constants<>+56(SB)/8, $0xc19bf1749bdc06a7
DATA constants<>+64(SB)/8, $0xefbe4786e49b69c1
DATA constants<>+72(SB)/8, $0x240ca1cc0fc19dc6
DATA constants<>+80(SB)/8, $0x4a7484aa2de92c6f
DATA constants<>+88(SB)/8, $0x76f988da5cb0a9dc
DATA constants<>+96(SB)/8, $0xa831c66d983e5152
DATA constants<>+104(SB)/8, $0xbf597fc7b00327c8
DATA constants<>+112(SB)/8, $0xd5a79147c6e00bf3
DATA constants<>+120(SB)/8, $0x1429296706ca6351
DATA constants<>+128(SB)/8, $0x2e1b213827b70a85
DATA constants<>+136(SB)/8, $0x53380d134d2c6dfc
DATA constants<>+144(SB)/8, $0x766a0abb650a7354
DATA constants<>+152(SB)/8, $0x92722c8581c2c92e
DATA constants<>+160(SB)/8, $0xa81a664ba2bfe8a1
DATA constants<>+168(SB)/8, $0xc76c51a3c24b8b70
DATA constants<>+176(SB)/8, $0xd6990624d192e819
DATA constants<>+184(SB)/8, $0x106aa070f40e3585
DATA constants<>+192(SB)/8, $0x1e376c0819a4c116
DATA constants<>+200(SB)/8, $0x34b0bcb52748774c
DATA constants<>+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA constants<>+216(SB)/8, $0x682e6ff35b9cca4f
DATA constants<>+224(SB)/8, $0x78a5636f748f82ee
DATA constants<>+232(SB)/8, $0x8cc7020884c87814
DATA constants<>+240(SB)/8, $0xa4506ceb90befffa
DATA constants<>+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL constants<>(SB), RODATA|NOPTR, $256

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

// Z0 to Z7 are the working variables, Z8 to Z11 temporaries, Z15 is byteSwap, and Z16 to Z31 are the message schedule.

#define LOAD_CHUNK(lane, row) \
	MOVQ (lane*8)(BX), AX; \
	VMOVDQU32 (SI)(AX*1), row; \
	VPSHUFB Z15, row, row

// LOAD_CHUNKS loads four lanes, and transposes the words within each 128 bits.
#define LOAD_CHUNKS(lane, a, b, c, d) \
	LOAD_CHUNK(lane, a); LOAD_CHUNK((lane+1), b); LOAD_CHUNK((lane+2), c); LOAD_CHUNK((lane+3), d); \
	VPUNPCKLDQ b, a, Z8; VPUNPCKHDQ b, a, Z9; VPUNPCKLDQ d, c, Z10; VPUNPCKHDQ d, c, Z11; \
	VPUNPCKLQDQ Z10, Z8, a; VPUNPCKHQDQ Z10, Z8, b; VPUNPCKLQDQ Z11, Z9, c; VPUNPCKHQDQ Z11, Z9, d

#define TRANSPOSE_128(a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z8; VSHUFI32X4 $0xdd, b, a, Z9; VSHUFI32X4 $0x88, d, c, Z10; VSHUFI32X4 $0xdd, d, c, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, a; VSHUFI32X4 $0x88, Z11, Z9, b; VSHUFI32X4 $0xdd, Z10, Z8, c; VSHUFI32X4 $0xdd, Z11, Z9, d

// ADD_SIGMA adds one of the four sigma functions of x to sum. The third operation is a rotation or a shift.
#define ADD_SIGMA(x, first, second, operation, third, sum) \
	VPRORD $first, x, Z8; VPRORD $second, x, Z9; operation $third, x, Z10; \
	VPTERNLOGD $0x96, Z10, Z9, Z8; \
	VPADDD Z8, sum, sum

// The truth table 0xca is Ch, and 0xe8 is Maj.
#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (index*4)(R8), w, Z11; VPADDD Z11, h, h; \
	VMOVDQA32 e, Z11; VPTERNLOGD $0xca, g, f, Z11; VPADDD Z11, h, h; \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD h, d, d; \
	VMOVDQA32 a, Z11; VPTERNLOGD $0xe8, c, b, Z11; VPADDD Z11, h, h; \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces word t of the message schedule with word t+16.
#define SCHEDULE(w0, w1, w9, w14) \
	VPADDD w9, w0, w0; \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0); \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

#define SKIP_SCHEDULE(w0, w1, w9, w14)

#define SIXTEEN_ROUNDS(schedule) \
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); schedule(Z16, Z17, Z25, Z30); \
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); schedule(Z17, Z18, Z26, Z31); \
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); schedule(Z18, Z19, Z27, Z16); \
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); schedule(Z19, Z20, Z28, Z17); \
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); schedule(Z20, Z21, Z29, Z18); \
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); schedule(Z21, Z22, Z30, Z19); \
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); schedule(Z22, Z23, Z31, Z20); \
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); schedule(Z23, Z24, Z16, Z21); \
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); schedule(Z24, Z25, Z17, Z22); \
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); schedule(Z25, Z26, Z18, Z23); \
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); schedule(Z26, Z27, Z19, Z24); \
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); schedule(Z27, Z28, Z20, Z25); \
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); schedule(Z28, Z29, Z21, Z26); \
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); schedule(Z29, Z30, Z22, Z27); \
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); schedule(Z30, Z31, Z23, Z28); \
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); schedule(Z31, Z16, Z24, Z29)

#define ADD_STATE(word, variable) \
	VPADDD (word*64)(DI), variable, variable; \
	VMOVDQU32 variable, (word*64)(DI)

// func compressLanes(state *[8][16]uint32, buffers *byte, offsets *[16]int, chunkCount int)
TEXT ·compressLanes(SB), NOSPLIT, $0-32
	MOVQ state+0(FP), DI
	MOVQ buffers+8(FP), SI
	MOVQ offsets+16(FP), BX
	MOVQ chunkCount+24(FP), CX
	VBROADCASTI32X4 byteSwap<>(SB), Z15
	VMOVDQU32 0(DI), Z0
	VMOVDQU32 64(DI), Z1
	VMOVDQU32 128(DI), Z2
	VMOVDQU32 192(DI), Z3
	VMOVDQU32 256(DI), Z4
	VMOVDQU32 320(DI), Z5
	VMOVDQU32 384(DI), Z6
	VMOVDQU32 448(DI), Z7

chunk:
	LOAD_CHUNKS(0, Z16, Z17, Z18, Z19)
	LOAD_CHUNKS(4, Z20, Z21, Z22, Z23)
	LOAD_CHUNKS(8, Z24, Z25, Z26, Z27)
	LOAD_CHUNKS(12, Z28, Z29, Z30, Z31)
	TRANSPOSE_128(Z16, Z20, Z24, Z28)
	TRANSPOSE_128(Z17, Z21, Z25, Z29)
	TRANSPOSE_128(Z18, Z22, Z26, Z30)
	TRANSPOSE_128(Z19, Z23, Z27, Z31)
	LEAQ constants<>(SB), R8
	MOVQ $3, DX

rounds:
	SIXTEEN_ROUNDS(SCHEDULE)
	ADDQ $64, R8
	DECQ DX
	JNZ rounds

	SIXTEEN_ROUNDS(SKIP_SCHEDULE)
	ADD_STATE(0, Z0)
	ADD_STATE(1, Z1)
	ADD_STATE(2, Z2)
	ADD_STATE(3, Z3)
	ADD_STATE(4, Z4)
	ADD_STATE(5, Z5)
	ADD_STATE(6, Z6)
	ADD_STATE(7, Z7)
	ADDQ $64, SI
	DECQ CX
	JNZ chunk
	VZEROUPPER
	RET

// COUNT_ABOVE increments the ranks of the prefixes that exceed Z8. Z9 is -1.
#define COUNT_ABOVE(prefixes, ranks) \
	VPCMPUD $6, Z8, prefixes, K1; \
	VPSUBD Z9, ranks, K1, ranks

// func rankPrefixes(ranks, prefixes *[64]uint32, count int)
TEXT ·rankPrefixes(SB), NOSPLIT, $0-24
	MOVQ ranks+0(FP), DI
	MOVQ prefixes+8(FP), SI
	MOVQ count+16(FP), CX
	VPTERNLOGD $0xff, Z9, Z9, Z9
	VMOVDQU32 0(SI), Z0
	VPXORD Z4, Z4, Z4
	VMOVDQU32 64(SI), Z1
	VPXORD Z5, Z5, Z5
	VMOVDQU32 128(SI), Z2
	VPXORD Z6, Z6, Z6
	VMOVDQU32 192(SI), Z3
	VPXORD Z7, Z7, Z7

prefix:
	VPBROADCASTD (SI), Z8
	COUNT_ABOVE(Z0, Z4)
	COUNT_ABOVE(Z1, Z5)
	COUNT_ABOVE(Z2, Z6)
	COUNT_ABOVE(Z3, Z7)
	ADDQ $4, SI
	DECQ CX
	JNZ prefix

	VMOVDQU32 Z4, 0(DI)
	VMOVDQU32 Z5, 64(DI)
	VMOVDQU32 Z6, 128(DI)
	VMOVDQU32 Z7, 192(DI)
	VZEROUPPER
	RET
