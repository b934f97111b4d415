package dev.vatline.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk refused to read part of an open file. That is a bad sector, or trouble that will pass. */
public final class UnreadableException extends UncheckedIOException {
    public UnreadableException(String message, IOException cause) {
        super(message, cause);
    }
}
