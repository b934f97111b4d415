package dev.vatline.simulator.programs.deep;

interface Steps {
    void wake();
}
