package dev.vatline.kernel.store;

import dev.vatline.base.LargeArray;

/** An array that is never copied into a frame or a row, however small it is. See {@link Store#share}. */
record SharedArray(LargeArray array) implements LargeArray {
    @Override
    public int sizeBytes() {
        return array.sizeBytes();
    }

    @Override
    public int partBytes() {
        return array.partBytes();
    }

    @Override
    public byte[] part(int index) {
        return array.part(index);
    }

    @Override
    public byte[] whole() {
        return array.whole();
    }

    @Override
    public boolean travelsApart() {
        return true;
    }
}
