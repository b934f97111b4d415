package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** A service. Its answer is different at each attempt. */
public interface Outside extends Remote {
    Promise<String> stamp(String lane, int number);
}
