package dev.vatline.kernel.turn;

/** What a request to the directory would do to its name. */
public enum NameChange {
    NONE,
    CREATION,
    END
}
