package dev.vatline.kernel.vat;

import dev.vatline.kernel.turn.Delivery;
import java.util.List;

/** A kernel's vats and lasting sessions, a page at a time. */
public interface ResidentList {
    List<Delivery.Resident> after(long id, int limit);
}
