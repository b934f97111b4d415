package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.backup.Manifest;
import java.nio.file.Path;

/**
 * What an archive says of one cut, beside its {@linkplain ArchiveNames.Cut name}.
 *
 * @param manifest lists no files. Its time is the one that the clocks showed, which is before the name's if they had gone back.
 * @param fullCut the number of the cut at which its full copy was taken
 */
record CutObject(Manifest manifest, long fullCut, Chain.End full, Chain.End log) {
    byte[] encode() {
        return log.write(full.write(new Encoder().bytes(manifest.encode()).number(fullCut)))
                .finish();
    }

    static CutObject fetch(ArchiveStore store, Encryption.Opener opener, ArchiveNames.Cut cut) {
        return open(opener, cut.name(), Encryption.fetch(store, cut.name()));
    }

    static CutObject open(Encryption.Opener opener, String name, byte[] sealed) {
        Decoder in = Encryption.open(opener, name, sealed);
        return new CutObject(
                Manifest.decode(Path.of(name), in.bytes()), in.number(), Chain.End.read(in), Chain.End.read(in));
    }
}
