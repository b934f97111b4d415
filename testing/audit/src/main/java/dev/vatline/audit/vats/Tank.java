package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Takes more messages than a list of receipts could hold. */
public interface Tank extends Remote {
    /** Returns the number. The contents must be those that the number stands for. */
    Promise<Long> pour(long number, byte[] contents);

    Promise<List<Streak>> read();
}
