package dev.vatline.simulator.saved;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;

final class Safe extends Durable<Void> implements Vault {
    private boolean isUnlocked;
    private String document = "";

    @Override
    public void store(String newDocument) {
        if (!isUnlocked) {
            throw new Refusal("locked");
        }
        document = newDocument;
    }

    @Override
    public void unlock() {
        isUnlocked = true;
    }

    @Override
    public Promise<String> document() {
        return Promise.of(document);
    }

    @Override
    public Promise<Long> printOn(Printer printer, String line) {
        return printer.print(line);
    }

    @Override
    public Promise<Long> tell(Clerk clerk, String line) {
        return clerk.note(line);
    }

    @Override
    public void introduce(Clerk clerk, Vault other, String line) {
        clerk.note(document);
        other.tell(clerk, line);
    }
}
