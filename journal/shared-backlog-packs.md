# Shared backlog packs

## Problem

When many tablets return, a relay had encoded the backlog for each tablet alone, and the tablets that had never left starved.
[The bug's file](bugs/late-branch-starves-live-tablets.md) has the causes.

## Design

A compact pack is cached by its log positions, so the packs of a backlog end at multiples of 256, 64, 16, 4 or 1, whatever a tablet's start and size limit.
Only the sender that encodes a pack takes a bulk slot. Senders wait for the edits of a burst instead of compressing whole values.
