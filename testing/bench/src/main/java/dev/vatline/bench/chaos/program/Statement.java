package dev.vatline.bench.chaos.program;

import java.util.List;

/** An object's balance, and one page of its sightings. */
public record Statement(String name, long cents, List<Sighting> sightings, boolean hasMore) {}
