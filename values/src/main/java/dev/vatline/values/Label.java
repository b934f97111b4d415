package dev.vatline.values;

import dev.vatline.base.Hashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The name of a class, a field or a method, encoded once, so that writing it is a copy and reading it is a comparison. */
public final class Label {
    private static final int LONGEST_KEPT_CHARS = 200;

    /** Those that were read lately. Threads share it with no lock, which is safe as a label's fields are final. */
    private static final @Nullable Label[] RECENT = new Label[4096];

    private final String text;
    private final byte[] encoded;

    public Label(String text) {
        this.text = text;
        CborWriter out = new CborWriter();
        out.text(text);
        encoded = out.finish();
    }

    /** The text that part of an array encodes, if it has been {@linkplain #keep kept} lately. */
    static @Nullable String recall(byte[] bytes, int from, int to) {
        Label label = RECENT[place(bytes, from, to)];
        return label != null && Arrays.equals(bytes, from, to, label.encoded, 0, label.encoded.length)
                ? label.text
                : null;
    }

    static void keep(String text) {
        if (text.length() <= LONGEST_KEPT_CHARS) {
            Label label = new Label(text);
            RECENT[place(label.encoded, 0, label.encoded.length)] = label;
        }
    }

    private static int place(byte[] bytes, int from, int to) {
        return Hashes.of(bytes, from, to) & (RECENT.length - 1);
    }

    public String text() {
        return text;
    }

    byte[] encoded() {
        return encoded;
    }
}
