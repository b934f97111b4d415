package dev.vatline.audit.vats;

interface BeadSteps {
    void goOn(int hopsLeft, Actor keeper, Target end);
}
