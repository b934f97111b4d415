package dev.vatline.values;

/** What an item of a value starts with. */
enum ItemKind {
    WHOLE("a whole number"),
    FRACTION("a fraction"),
    TEXT("a string"),
    BYTES("bytes"),
    BOOLEAN("a boolean"),
    NULL("nothing"),
    SETTLED_NULL("nothing"),
    REFERENCE("a reference"),
    LIST("a list"),
    FIELDS("fields"),

    /** Of a list or of fields. */
    END("nothing");

    final String description;

    ItemKind(String description) {
        this.description = description;
    }
}
