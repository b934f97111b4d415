package dev.vatline.examples.archive;

import dev.vatline.api.Promise;

/** What an {@link ArchivingTill} goes on with later. */
interface TillSteps {
    void confirm(Promise<Void> written);
}
