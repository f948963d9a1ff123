# An mDNS label revealed the device name

**Found by** a model tester of access control.

**Symptom.** One answer identified a device by name.

**Cause.** The label was a hash of the name and of public fields, so guesses could be tested.

**Fix.** The hash includes a random secret of the process.

**Cost.** None.

**Tests.** `TestMDNSLabelIsNoHashOfPublicFields`, `cases/credentials/mdns_label_reveals_device_name.py`.
