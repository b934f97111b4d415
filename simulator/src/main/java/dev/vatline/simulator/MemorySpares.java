package dev.vatline.simulator;

import dev.vatline.node.file.Spares;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a simulated machine keeps outside its data folder. */
public final class MemorySpares implements Spares {
    private final Map<String, byte[]> files = new HashMap<>();
    private boolean isReadOnly;

    void setReadOnly(boolean readOnly) {
        isReadOnly = readOnly;
    }

    @Override
    public byte @Nullable [] load(String name) {
        return files.get(name);
    }

    @Override
    public void save(String name, byte[] contents) {
        if (!isReadOnly) {
            files.put(name, contents);
        }
    }
}
