plugins {
    id("com.android.application")
    kotlin("android")
}

android {
    namespace = "homing.sample"
    compileSdk = 35
    defaultConfig {
        minSdk = 26
        targetSdk = 35
        // JNA comes for more than the library does.
        ndk { abiFilters += listOf("arm64-v8a", "x86_64") }
    }
    buildTypes.getByName("release") {
        isMinifyEnabled = true
        proguardFiles(getDefaultProguardFile("proguard-android-optimize.txt"))
    }
}

kotlin { jvmToolchain(17) }

dependencies {
    implementation(project(":homing"))
    implementation("com.squareup.okhttp3:okhttp:4.12.0")
}
