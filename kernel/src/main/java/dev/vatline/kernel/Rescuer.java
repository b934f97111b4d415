package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.kernel.host.Hosting;
import dev.vatline.kernel.move.RescuedRows;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.vat.Vat;
import java.util.HashMap;
import java.util.Map;

/** Opens a copy of a stopped kernel, to read vats from it. It runs nothing, but may change the copy. */
public final class Rescuer {
    private static final Programs NO_PROGRAMS = _ -> {
        throw new IllegalStateException("a copy runs no turns");
    };

    /** By name, without sessions and vats that were ending. */
    public final Map<String, Vat> vats = new HashMap<>();

    public final RescuedRows rows;

    public Rescuer(int kernel, Rows copy, Settings settings) {
        Space.VATS.forEach(copy, (_, in) -> {
            Vat vat = Vat.read(in);
            if (!vat.isSession && !vat.isEnding && !vat.name.isEmpty()) {
                vats.put(vat.name, vat);
            }
        });
        Store store = new Store(kernel, copy, settings.rowsInMemory(), settings.blobBytes(), settings.chunkBytes());
        rows = new Hosting(store, settings, new Agenda(store), new Alarms(store), NO_PROGRAMS).rescuedRows;
    }
}
