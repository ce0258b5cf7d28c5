plugins {
    id("com.android.library")
    kotlin("android")
    `maven-publish`
}

group = "homing"
version = "0.4.0"

val generated = layout.buildDirectory.dir("rust").get().asFile

// Cargo knows what is up to date, so this always runs.
val buildRust = tasks.register<Exec>("buildRust") { commandLine(file("../../package"), "android", generated) }
tasks.named("preBuild") { dependsOn(buildRust) }

android {
    namespace = "homing.android"
    compileSdk = 35
    defaultConfig {
        minSdk = 26
        consumerProguardFiles("consumer-rules.pro")
    }
    sourceSets.getByName("main") {
        kotlin.srcDir(generated.resolve("kotlin"))
        jniLibs.srcDir(generated.resolve("jniLibs"))
    }
    publishing { singleVariant("release") { withSourcesJar() } }
}

kotlin { jvmToolchain(17) }

dependencies {
    // Earlier versions fail on phones with 16 KB pages.
    implementation("net.java.dev.jna:jna:5.17.0@aar")
    api("org.jetbrains.kotlinx:kotlinx-coroutines-core:1.8.0")
}

publishing {
    publications.register<MavenPublication>("release") { afterEvaluate { from(components["release"]) } }
}
