package dev.vatline.kernel.examine;

/** Hears of each object that a search would collect, or promise that it would break. */
public interface Finding {
    void accept(int kernel, long name);
}
