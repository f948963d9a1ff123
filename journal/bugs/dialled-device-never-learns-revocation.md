# A revoked device that was only dialled never learned of it

**Found by** a model tester of credentials and access control.

**Symptom.** A public relay that was revoked through a relay behind NAT stayed `current`, and confirmed its tablet's writes.

**Cause.** Only the accepting end sent the proof. The dialling end aborted the handshake, and an open link was closed without it.

**Fix.** Both ends complete the handshake with a revoked device and send the proof as their only frame. An open link stops all other traffic at once, and sends the proof before it closes.

**Cost.** The revoked device sees the certificate of the node that dials it. Its socket stays open for 2 s, without other traffic. A released node takes the proof on an open link, but refuses it as a first frame.

**Tests.** `TestDialledDeviceLearnsOfRevocation`, `cases/credentials/dialled_device_never_learns_revocation.py`.
