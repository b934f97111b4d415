package dev.vatline.values.directory;

/** The text of a {@code $reference}: a name, and the mark that it was {@linkplain FrontDesk#keepShown kept} with. */
public final class ShownNames {
    private ShownNames() {}

    /** A mark of zero is left out. */
    public static String withMark(String name, long mark) {
        return mark == 0 ? name : name + "-" + Long.toHexString(mark);
    }

    public static String withoutMark(String shown) {
        return shown.split("-", 2)[0];
    }
}
