package dev.vatline.audit.versions;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Counts its calls. */
public interface Counter extends Remote {
    Promise<Integer> next();
}
