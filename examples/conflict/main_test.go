package main

// Either concurrent edit may win, so the two lines of step 3 have no fixed order.
func Example() {
	main()
	// Unordered output:
	// 1. The dispatcher creates a work order, and the tablet receives it.
	//    by dispatcher: {"priority":"normal","status":"assigned"}
	// 2. The tablet goes offline. Both sides edit the order.
	// 3. The tablet reconnects. Both edits are live versions.
	//    by dispatcher: {"priority":"urgent","status":"assigned"}
	//    by technician: {"priority":"normal","status":"completed","notes":"Replaced the fan belt."}
	// 4. The dispatcher's app merges them, and the tablet receives the result.
	//    by dispatcher: {"priority":"urgent","status":"completed","notes":"Replaced the fan belt."}
}
