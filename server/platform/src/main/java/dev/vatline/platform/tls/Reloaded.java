package dev.vatline.platform.tls;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What some files held when they last made sense. Files that are half replaced, or wrong, change nothing. Any thread may use it. */
public final class Reloaded<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);

    private final List<Path> files;
    private final Supplier<T> loader;
    private List<String> loadedTexts;
    private volatile T value;
    private volatile String problem = "";

    /** Throws what the loader throws. */
    public Reloaded(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        loadedTexts = textsOf(files);
        value = loader.get();
    }

    public T get() {
        return value;
    }

    /** Why the files could not be used when it last looked, or empty. */
    public String problem() {
        return problem;
    }

    /** Reads the files, and loads them if they have changed. Their dates are not asked, since copying can keep those. */
    public synchronized void refresh() {
        try {
            List<String> texts = textsOf(files);
            if (!texts.equals(loadedTexts)) {
                value = loader.get();
                loadedTexts = texts;
                LOG.info("Now using the new contents of {}", files);
            }
            problem = "";
        } catch (IllegalArgumentException | UncheckedIOException unusable) {
            String reason = String.valueOf(unusable.getMessage());
            if (!reason.equals(problem)) {
                LOG.warn("Keeping the last certificates, since {}", reason);
            }
            problem = reason;
        }
    }

    private static List<String> textsOf(List<Path> files) {
        return files.stream().map(Pem::textOf).toList();
    }
}
