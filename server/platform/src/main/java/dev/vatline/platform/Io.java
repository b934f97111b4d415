package dev.vatline.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Work on files whose failure only needs to be reported, as "cannot VERB PATH: CAUSE". */
public final class Io {
    /** Work with a result. */
    public interface Call<T> {
        T call() throws IOException;
    }

    /** Work with none. */
    public interface Action {
        void run() throws IOException;
    }

    private Io() {}

    public static <T> T call(Path path, String verb, Call<T> call) {
        try {
            return call.call();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
        }
    }

    public static void run(Path path, String verb, Action action) {
        var _ = call(path, verb, () -> {
            action.run();
            return path;
        });
    }
}
