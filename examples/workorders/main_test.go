package main

func Example() {
	main()
	// Output:
	// 1. The dispatcher assigns three orders. Ana's tablet lists her orders for today.
	//    1042 Noisy fan: normal, assigned
	//    1043 Leaking valve: normal, assigned
	// 2. Offline, Ana completes 1042. Later the dispatcher marks it urgent and on site, and swaps the other two.
	// 3. The tablet reconnects. It shows both edits of 1042.
	//    1042 Noisy fan: urgent, completed
	//    1044 No heating: normal, assigned
	// 4. So does the dispatcher.
	//    1042 Noisy fan: urgent, completed
	//    1044 No heating: normal, assigned
}
