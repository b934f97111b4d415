package dev.vatline.node.metadata;

/** The names that operators give to clusters, regions, nodes and tokens. They are safe in logs, paths and certificates. */
public final class Labels {
    public static final String RULE =
            "1 to 63 ASCII letters, digits, dots, dashes or underscores, starting with a letter or digit";

    private Labels() {}

    public static boolean isValid(String label) {
        return label.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    }

    /** Text from outside, made fit for one line of a log or a terminal. */
    public static String printable(String text) {
        int limit = 400;
        String start = text.length() > limit ? text.substring(0, limit) + "..." : text;
        return harmless(start);
    }

    /** Text from outside, of any length, with nothing in it that could steer a terminal. */
    public static String harmless(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
    }
}
