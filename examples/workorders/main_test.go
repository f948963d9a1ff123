package main

func Example() {
	main()
	// Output:
	// 1. The dispatcher assigns three orders. Ana's tablet lists her orders for today.
	//    1042 Noisy fan: normal, assigned, 0 minutes
	//    1043 Leaking valve: normal, assigned, 0 minutes
	//    The office's read token finds orders/1044 for ben. Its deletion is forbidden: true.
	// 2. Offline, Ana completes 1042 in 45 minutes. Later the dispatcher books 10 on it, marks it urgent and on site, and swaps the other two.
	// 3. The tablet reconnects. The minutes add up, and the higher rank decides the status.
	//    1042 Noisy fan: urgent, completed, 55 minutes
	//         conflict: /status was also set to "on site"
	//    1044 No heating: normal, assigned, 0 minutes
	// 4. The dispatcher sees the same, and confirms the status, which ends the conflict on the tablet too.
	//    1042 Noisy fan: urgent, completed, 55 minutes
	//         conflict: /status was also set to "on site"
	//    1044 No heating: normal, assigned, 0 minutes
	// 5. The tablet lists Ana's orders again.
	//    1042 Noisy fan: urgent, completed, 55 minutes
	//    1044 No heating: normal, assigned, 0 minutes
	// 6. Ana attaches a photo to 1042. Once the relay has it, the dispatcher lists and reads it.
	//    orders/1042/fan.jpg: 2500000 bytes
}
