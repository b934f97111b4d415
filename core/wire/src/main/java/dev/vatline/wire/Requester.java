package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The client's request that a call or a step stems from. Only a session's kernel gives one a holder, and no client's packet has a place
 * for it. It is saved from cluster version 6 on.
 *
 * @param holder empty if that is not known, and there is only a story
 * @param isDirect false once a program has made a call of its own
 */
public record Requester(
        String holder,
        @Nullable String key,
        boolean isDirect,
        @Nullable Story story) {
    public static final Requester UNKNOWN = new Requester("", null, false, null);

    private static final int HAS_KEY = 1;
    private static final int IS_DIRECT = 2;
    private static final int HAS_STORY = 4;

    /** The key is a UUID in its usual form, and takes 17 bytes in place of 37. */
    private static final int HAS_UUID = 8;

    private static final String UUID_FORM = "00000000-0000-0000-0000-000000000000";

    /**
     * The key under which a turn is recorded.
     *
     * @param depth how many turns have led to it from the recorded method's
     */
    public record Story(String key, int depth) {
        /** A timer that sets itself again would be recorded for ever. */
        public static final int MOST_DEPTH = 1000;

        private static final int KEY_CHARS = 200;

        public static Story startedAs(String key) {
            return new Story(shorten(key), 0);
        }

        /** The part of a key that counts. */
        public static String shorten(String key) {
            return key.codePointCount(0, key.length()) <= KEY_CHARS
                    ? key
                    : key.substring(0, key.offsetByCodePoints(0, KEY_CHARS));
        }
    }

    public Requester withKey(String other) {
        return new Requester(holder, other, isDirect, story);
    }

    public Requester in(@Nullable Story other) {
        return new Requester(holder, key, isDirect, other);
    }

    public Requester indirect() {
        return isDirect ? new Requester(holder, key, false, story) : this;
    }

    /** For a turn that follows from this one's. */
    public Requester onward() {
        return story == null ? this : in(story.depth < Story.MOST_DEPTH ? new Story(story.key, story.depth + 1) : null);
    }

    /** About how much room it takes. */
    public int length() {
        return holder.length() + (key == null ? 0 : key.length()) + (story == null ? 0 : story.key.length());
    }

    public void write(Encoder out) {
        int keyForm = key == null ? 0 : isUuid(key) ? HAS_UUID : HAS_KEY;
        out.tag(keyForm | (isDirect ? IS_DIRECT : 0) | (story == null ? 0 : HAS_STORY))
                .text(holder);
        if (key != null && keyForm == HAS_UUID) {
            out.bytes(HexFormat.of().parseHex(key.replace("-", "")));
        } else if (key != null) {
            out.text(key);
        }
        if (story != null) {
            out.text(story.key).number(story.depth);
        }
    }

    public static Requester read(Decoder in) {
        int parts = in.below(2 * HAS_UUID);
        return new Requester(
                in.text(),
                (parts & HAS_UUID) != 0 ? uuidIn(in.bytes()) : (parts & HAS_KEY) == 0 ? null : in.text(),
                (parts & IS_DIRECT) != 0,
                (parts & HAS_STORY) == 0 ? null : new Story(in.text(), in.count()));
    }

    private static boolean isUuid(String key) {
        boolean fits = key.length() == UUID_FORM.length();
        for (int i = 0; fits && i < key.length(); i++) {
            char next = key.charAt(i);
            fits = UUID_FORM.charAt(i) == '-'
                    ? next == '-'
                    : (next >= '0' && next <= '9') || (next >= 'a' && next <= 'f');
        }
        return fits;
    }

    private static String uuidIn(byte[] bytes) {
        if (bytes.length != 2 * Long.BYTES) {
            throw new MalformedException("a UUID has " + bytes.length + " bytes");
        }
        StringBuilder text = new StringBuilder(HexFormat.of().formatHex(bytes));
        for (int at = UUID_FORM.indexOf('-'); at >= 0; at = UUID_FORM.indexOf('-', at + 1)) {
            text.insert(at, '-');
        }
        return text.toString();
    }
}
