package dev.vatline.runtime.value;

/** The name of a field or a method, encoded once, so that writing it is a copy and reading it is a comparison. */
public final class Label {
    private final String text;
    private final byte[] encoded;

    public Label(String text) {
        this.text = text;
        CborWriter out = new CborWriter();
        out.text(text);
        encoded = out.finish();
    }

    public String text() {
        return text;
    }

    byte[] encoded() {
        return encoded;
    }
}
