package dev.vatline.log.file;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resources that are closed together, the newest first. Any thread may use it. */
public class OpenFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenFiles.class);

    private final List<AutoCloseable> owned = Collections.synchronizedList(new ArrayList<>());

    public final <T extends AutoCloseable> T own(T resource) {
        owned.add(resource);
        return resource;
    }

    /** Closes an owned resource early. */
    public final void release(AutoCloseable resource) {
        if (owned.remove(resource)) {
            try {
                resource.close();
            } catch (Exception e) {
                LOGGER.warn("Cannot close {}: {}", resource, e.toString());
            }
        }
    }

    final void releaseAll() {
        List.copyOf(owned).reversed().forEach(this::release);
    }
}
